// Draws one token's route with the source on the left. A node is
// {machine, direction, experts, children}; `direction` names the link from its parent.

const TREE_COLUMN_PIXELS = 62;
const TREE_ROW_PIXELS = 46;
const TREE_NODE_RADIUS = 14;

// Sets `x` and `y` of `node` and its descendants, gives each leaf its own row, and returns them all.
function layOutTree(node, depth = 0, state = { rowCount: 0 }) {
  const descendants = node.children.flatMap((child) => layOutTree(child, depth + 1, state));
  node.x = (depth + 0.5) * TREE_COLUMN_PIXELS;
  node.y = node.children.length === 0
    ? (state.rowCount++ + 0.45) * TREE_ROW_PIXELS
    : (node.children[0].y + node.children.at(-1).y) / 2;
  return [node, ...descendants];
}

function createTreeEdge(parent, child) {
  const middle = (parent.x + child.x) / 2;
  const path = `M${parent.x},${parent.y} C${middle},${parent.y} ${middle - 16},${child.y} ${child.x},${child.y}`;
  const labelY = child.y + (child.y > parent.y ? 14 : -6);
  return createSvgElement("g", {},
    createSvgElement("path", { d: path, fill: "none", stroke: "#a9b3c2", "stroke-width": 1.5 }),
    createSvgElement("text",
      { x: child.x - TREE_NODE_RADIUS - 2, y: labelY, "text-anchor": "end" }, child.direction));
}

function createTreeNode(node, isSource) {
  const isRelay = !isSource && node.experts.length === 0;
  const fill = isSource ? "#1c2430" : isRelay ? "#fff" : getSeriesColor(0);
  const createLabel = (offset, className, text) => createSvgElement("text",
    { x: node.x, y: node.y + offset, "text-anchor": "middle", class: className }, text);
  return createSvgElement("g", { class: "tree-node" },
    createSvgElement("circle",
      { cx: node.x, cy: node.y, r: TREE_NODE_RADIUS, fill, stroke: isRelay ? "#a9b3c2" : fill }),
    createLabel(4, isRelay ? "relay" : "host", node.machine),
    createLabel(TREE_NODE_RADIUS + 12, "", node.experts.map((expert) => `e${expert}`).join(" ")));
}

function drawTree(container, root) {
  const nodes = layOutTree(root);
  const width = findMaximum(nodes.map((node) => node.x)) + TREE_COLUMN_PIXELS / 2;
  const height = findMaximum(nodes.map((node) => node.y)) + TREE_ROW_PIXELS * 0.7;
  container.replaceChildren(createSvgElement("svg",
    { class: "tree", viewBox: `0 0 ${width} ${height}`, style: `max-width: ${1.2 * width}px` },
    ...nodes.flatMap((node) => node.children.map((child) => createTreeEdge(node, child))),
    ...nodes.map((node) => createTreeNode(node, node === root))));
}
