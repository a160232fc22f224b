# Monitoring: one source, the root

## Problem

An operator must see within seconds which link, machine or expert slows the steps, on 512 to 1,000 processes and on several
hosts. Nothing that is added for this may cost step time.

## Where the data comes from

| Option | Assessment |
|---|---|
| A Prometheus port in every node | 512 more listeners and HTTP threads, and no single endpoint. Not built. |
| Poll every node's admin socket | Exists for `bench`, but reaches only this host's nodes and wakes all of them. Not used. |
| Ask the root | The root already has every link's bytes, queue depth and measured rate, because routing needs them. One request. Chosen. |

The cost of the choice: without a root there is no detail, and totals restart with a new root. `status` therefore separates
`stopped` from `unavailable` by looking at the local processes, and the metrics keep `hulmesh_up 0`. The dashboard caches a snapshot for
one second, so the root's work does not grow with the number of viewers.

## The ideal switch on the live page

The exact ideal needs every token's hosts, which only the clients have. The root has the counts per expert. Adding up the counts of a
machine's experts would overestimate when a token picks two experts of one machine, so the estimate treats experts as independent
events instead. One comparison on real processes (4x4x4, 32 experts, 5 Mbit/s, one dead machine and one slow link): estimate 1.73 s,
exact value from `bench` 1.72 s. It ignores uneven batches, and is labeled as an estimate everywhere.

## Access to the dashboard

Loopback is not private: every local user can connect, and a web page can reach it by DNS rebinding.

- A Unix socket in the 0700 state directory would be simplest, but neither browsers nor Prometheus connect to one.
- A cookie is sent to every port of the same host, so another user's local server would receive it.
- Chosen: a bearer token. The browser gets it in the URL fragment, which is never sent or logged, and the page itself holds no data.
  The token is kept in a file, so a Prometheus configuration survives restarts.

cpp-httplib sets `SO_REUSEPORT` by default, with which a second dashboard would share the port instead of failing. It is replaced by
`SO_REUSEADDR`, and a test expects the error.

## Drawing

Chart.js 3.9 is one Debian package without dependencies, and draws the line charts and histograms. The torus and the tree are
plain SVG. What the screenshots of real runs changed:

- A color ramp that was warm from 50% made a well-balanced torus (mean link at 62% of the busiest) orange everywhere. It now stays
  blue up to 70%, and the eight hot machines are the only red shapes.
- "Hot experts" listed the top eight even if four of them were at 0.6 times the mean. It now lists only those above the mean.
- A link that was degraded before the page opened got a fault marker at the latest step, which was wrong. It now gets none.
- The root's timer showed 0.55 s for a step in which a machine died, among steps of 1.5 s: it had restarted with the epoch.

## One document for all views

The text, the metrics and the page each derived their own facts from the root's answer, so the page could look healthy while `status` named a dead machine. They now render one JSON
document, whose `problems` come from one table of rules; `--check` and the alert rules use the same list. etcd's health is asked directly and not through the root, since it matters most when
no root answers. Sixteen viewers had delayed a scrape by holding all server threads with idle keep-alive connections, so a connection now ends with its response.

Redrawing by `replaceChildren` closed tooltips and dropped selections every 2 s. The page now patches the existing nodes. A graph that does not follow the grid is drawn as a ring in depth-first order, which
needs no library and puts a ring of machines on a circle; a force layout would move between refreshes.

## Layers and moves

| Source of each layer's load | Verdict |
|---|---|
| The page asks for each layer's statistics | 58 waves of the tree for one refresh, and `status` and the metrics would lack them |
| The root collects them all the time | It disturbs small steps on clusters that nobody watches |
| The rebalancer's own counts | They exist only with a rebalancer, and a viewer must not change when it searches |
| **The root collects four layers a second, for two minutes after a status request** | Chosen. The first status of a cluster has no layers. |

Every machine records the changes of the placement as it applies the log, so a new root has them.

A walk through the page on 32 and on 512 live machines found these faults:

- With two etcd members paused, a finished step waited for 20 s and was not listed as stuck: only a step that waits for a rank had a diagnosis.
- When the root resigned meanwhile, that step later showed with under 0.6 s. Its transaction had applied, and only the root that records a step knew its commit time.
- Twenty labels of moves covered the step times, in the color of faults. Labels are now above the data, and faults get their rows first.
- The ideal switch counted the links of a machine that is short of CPU as lost capacity, and gave a replica behind slow links an equal share.
