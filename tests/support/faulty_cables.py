"""A cable that drops large packets and one without an address, in the namespaces of real_links."""

import os
import signal
import sys
import time

import real_links
from real_links import run_command


def drop_large_packets(torus):
    for machine, port in torus.cables[0]:
        # tbf drops each packet that is larger than its burst.
        line = f"qdisc replace dev port{port} root tbf rate 50mbit burst 1600 limit 1mb"
        run_command("tc", "-netns", f"m{machine}", "-batch", "-", lines=[line])
    steps = torus.run_bench(3, "--state-dir", torus.view)
    # Longer than the first hold-down, and without traffic that would expose the cable again.
    down_links = []
    for _ in range(15):
        status = torus.query_cluster("status")
        down_links.append(sorted(real_links.summarize_links(status["down_links"])))
        time.sleep(1)
    return {"verified_counts": [step["verified_count"] for step in steps], "down_links": down_links}


def restart_without_address(torus):
    machine, port = torus.cables[0][1]
    ip_command = ("ip", "-netns", f"m{machine}", "address")
    run_command(*ip_command, "flush", "dev", f"port{port}")
    pid = (torus.view / f"machines/{machine}/pid").read_text().splitlines()[0]
    os.kill(int(pid), signal.SIGKILL)
    torus.wait_for_status("dead_machines", 1)
    run_command(
        *("nsenter", f"--net=/run/netns/m{machine}", torus.options.program, "up"),
        *("--state-dir", torus.directory / f"m{machine}"),
    )
    member_count = torus.query_cluster("status")["member_count"]
    for end_machine, end_port in torus.cables[0]:
        torus.set_rate(end_machine, [end_port], 1)
    run_command(*ip_command, "add", f"{torus.ips[machine, port]}/30", "dev", f"port{port}")
    torus.wait_for_status("down_links", 0)
    return {"member_count": member_count}


if __name__ == "__main__":
    sys.exit(
        real_links.main(lambda torus: drop_large_packets(torus) | restart_without_address(torus))
    )
