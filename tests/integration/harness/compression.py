"""Compressible records, and the files of compressed datasets."""


def generate_bytes(cluster, distribution, record_count, record_size=100):
    options = ["--records", record_count, "--record-size", record_size, "--distribution", distribution]
    cluster.run("generate", "generated", *options, "--replicas", 1)
    records = cluster.get_bytes("generated")
    cluster.run("rm", "generated")
    return records


def list_compressed_files(cluster, name):
    """Returns the layout of each data file, and the paths of its replicas."""
    files = [file for partition in cluster.run_json("manifest", name)["partitions"] for file in partition["files"]]
    return [(file, [location["compressed_path"] for location in file["locations"]]) for file in files]
