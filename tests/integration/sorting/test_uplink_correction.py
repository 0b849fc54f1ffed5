"""Traffic corrects an uplink rate that was measured too low."""

import pytest

UPLINK_BYTES_PER_SECOND = 12e6


def throttle_network(cluster, *options):
    cluster.run("cluster", "throttle", "--directory", cluster.directory, *options)


def list_uplink_rates(cluster):
    return [node["hardware"]["uplink_bytes_per_second"] for node in cluster.list_nodes().values()]


def start_cluster_with_low_measurement(start_cluster):
    cluster = start_cluster(nodes=12, racks=3, disks=2, memory="128MiB", disk_bandwidth="2MB/s",
                            link_bandwidth="20MB/s", uplink_bandwidth=f"{UPLINK_BYTES_PER_SECOND:.0f}B/s")
    cluster.run("generate", "input", "--records", 1_800_000, "--replicas", 2)
    throttle_network(cluster, "--rack", 0, "--uplink-bandwidth", "400kB/s")
    cluster.run("calibrate")
    assert 0 < min(list_uplink_rates(cluster)) < 600e3
    throttle_network(cluster, "--rack", 0, "--uplink-bandwidth", f"{UPLINK_BYTES_PER_SECOND:.0f}B/s")
    return cluster


@pytest.mark.slow
def test_sort_corrects_the_uplink_rate_for_later_plans(start_cluster):
    cluster = start_cluster_with_low_measurement(start_cluster)
    initial_prediction = cluster.run_json("plan", "input")
    assert initial_prediction["bottleneck"] == "uplink"
    status = cluster.run_json("sort", "input", "output")
    assert all(1.2e6 < rate < 1.25 * UPLINK_BYTES_PER_SECOND for rate in list_uplink_rates(cluster))
    assert cluster.run_json("plan", "input")["seconds"] < initial_prediction["seconds"] / 2
    assert cluster.run_json("sort", "input", "second", "--dry-run")["seconds"] < status["prediction"]["seconds"] / 2
    cluster.restart("coordinator", 0)
    assert min(list_uplink_rates(cluster)) > 700e3


@pytest.mark.slow
def test_low_uplink_measurement_does_not_hide_a_slow_link(start_cluster):
    cluster = start_cluster_with_low_measurement(start_cluster)
    throttle_network(cluster, "--node", 1, "--link-bandwidth", "200kB/s")
    cluster.run("sort", "input", "output", "--job-id", "sort", "--detach")
    cluster.wait_for_status("sort", lambda status: "member_slow" in status["counters"], "a slow member is removed")
    assert [name for name, node in cluster.list_nodes().items() if node["slowness"]] == ["worker-1"]
    throttle_network(cluster, "--node", 1, "--link-bandwidth", "20MB/s")
    cluster.run("wait", "sort")
    cluster.run("verify", "output", "--input", "input")
