"""`backup start` takes an S3 prefix that holds other files, and then deletes some of them as its own old ones.

It asks for one key, and takes a reply without keys for an empty prefix. SeaweedFS gives such a reply while three
folders whose objects were deleted sort first. Needs `weed`.

Status: fixed
"""
import os
import shutil
import subprocess
import tempfile
import time

from lib import CONTROL, PORT, Bug, Cluster, _open, run, until

S3 = f"http://127.0.0.1:{PORT + 80}"
os.environ.update(AWS_ACCESS_KEY_ID="key", AWS_SECRET_ACCESS_KEY="secret")


class SeaweedFs:
    def __init__(self):
        self.dir = tempfile.mkdtemp(prefix="weed-")
        words = "weed -logtostderr server -s3 -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false".split()
        words += ["-master.volumeSizeLimitMB=64", "-volume.max=100", "-s3.port.iceberg=0"]
        words += [f"-{part}.localSocket={self.dir}/{part}.sock" for part in ("s3", "filer")]
        for n, part in enumerate(("s3", "master", "volume", "filer")):
            words += [f"-{part}.port={PORT + 80 + 2 * n}", f"-{part}.port.grpc={PORT + 81 + 2 * n}"]
        self.process = subprocess.Popen(words, cwd=self.dir, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        _open.append(self)

    def close(self):
        self.process.kill()
        self.process.wait()
        shutil.rmtree(self.dir, ignore_errors=True)


def s3(method, key, *options):
    """Gives the HTTP status."""
    words = ["curl", "-s", "--noproxy", "*", "-o", os.devnull, "-w", "%{http_code}", "-X", method, "-u", "key:secret"]
    words += ["--aws-sigv4", "aws:amz:us-east-1:s3", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    return int(subprocess.run([*words, *options, f"{S3}/acme{key}"], capture_output=True).stdout)


def main():
    SeaweedFs()
    cluster = Cluster(shards=1)
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)")
    until(lambda: s3("PUT", "") == 200, 90, "SeaweedFS did not start")
    theirs = "/shared/records/2026/invoice.pdf"
    assert s3("PUT", theirs, "-T", __file__) == 200
    for month in () if CONTROL else ("jan", "feb", "mar"):
        assert s3("PUT", f"/shared/{month}/old", "-T", __file__) == 200
        assert s3("DELETE", f"/shared/{month}/old") == 204
    code, answer = cluster.cli("backup", "start", "--to", f"s3://acme/shared?endpoint={S3}")
    if not code:
        time.sleep(8)
        raise Bug(f"the backup started beside {theirs}, and a GET of that now gives {s3('GET', theirs)}")
    assert "not empty" in str(answer), answer


run(main)
