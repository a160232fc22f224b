"""A host all of whose links drop large packets, in the namespaces of real_links."""

import sys
import time

import real_links
from real_links import run_command

FAULTY_MACHINE = 6


def drop_large_packets(torus):
    ends = [end for cable in torus.cables if FAULTY_MACHINE in dict(cable) for end in cable]
    # Only toward the host, so its link states still arrive. tbf drops packets above its burst.
    ends = [(machine, port) for machine, port in ends if machine != FAULTY_MACHINE]
    for machine, port in ends:
        line = f"qdisc replace dev port{port} root tbf rate 50mbit burst 1600 limit 1mb"
        run_command("tc", "-netns", f"m{machine}", "-batch", "-", lines=[line])
    # The failure of any link has the others probed.
    machine, port = torus.cables[0][0]
    run_command("ip", "-netns", f"m{machine}", "link", "set", f"port{port}", "down")
    torus.wait_for_status("dead_machines", 1)
    dead_machines = []
    for _ in range(10):  # Longer than it takes to reset a stalled connection again.
        dead_machines.append(torus.query_cluster("status")["dead_machines"])
        time.sleep(1)
    for machine, port in ends:
        torus.set_rate(machine, [port], 1)
    torus.wait_for_status("dead_machines", 0)
    return {"dead_machines": dead_machines}


if __name__ == "__main__":
    sys.exit(real_links.main(drop_large_packets))
