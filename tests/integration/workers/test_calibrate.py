"""`calibrate` measures what the emulation does not tell the workers."""


def test_calibration_finds_a_slowed_disk(start_cluster):
    cluster = start_cluster(nodes=2, disks=2, disk_bandwidth="20MB/s", link_bandwidth="100Mb/s")
    cluster.throttle(1, 0, "4MB/s")
    cluster.run("calibrate")
    hardware = cluster.list_nodes()["worker-1"]["hardware"]
    slow_disk, other_disk = hardware["disks"]
    assert 0 < slow_disk["read_bytes_per_second"] < 5e6 < other_disk["read_bytes_per_second"]
    assert 0 < hardware["link_bytes_per_second"] < 1.2 * 100e6 / 8
