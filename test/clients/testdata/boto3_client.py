"""Runs one operation of the client test with boto3: boto3_client.py BUCKET FUNCTION [ARGUMENT...]."""

import pathlib
import sys
import urllib.request

import boto3

bucket = boto3.resource("s3").Bucket(sys.argv[1])


def create_versioned_bucket():
    bucket.create()
    bucket.Versioning().enable()


def upload_tree(directory, prefix):
    """Uploads the files whose size differs, and deletes the objects that have no file."""
    remote_sizes = {summary.key: summary.size for summary in bucket.objects.filter(Prefix=prefix)}
    for path in pathlib.Path(directory).rglob("*"):
        key = prefix + str(path.relative_to(directory))
        if path.is_file() and remote_sizes.pop(key, None) != path.stat().st_size:
            bucket.upload_file(str(path), key)
    if remote_sizes:
        bucket.delete_objects(Delete={"Objects": [{"Key": key} for key in remote_sizes]})


def download_tree(prefix, directory):
    for summary in bucket.objects.filter(Prefix=prefix):
        path = pathlib.Path(directory, summary.key.removeprefix(prefix))
        path.parent.mkdir(parents=True, exist_ok=True)
        bucket.download_file(summary.key, str(path))


def copy_object(source_key, target_key):
    bucket.copy({"Bucket": bucket.name, "Key": source_key}, target_key)


def print_versions(key):
    for version in bucket.object_versions.filter(Prefix=key):
        print(version.get()["Body"].read().decode())


def print_presigned_url(key):
    print(bucket.meta.client.generate_presigned_url("get_object", {"Bucket": bucket.name, "Key": key}))


def check_presigned_attributes():
    bucket.Object("attributes").put(Body=b"master")
    parameters = {"Bucket": bucket.name, "Key": "attributes", "ObjectAttributes": ["ETag", "ObjectSize"]}
    url = bucket.meta.client.generate_presigned_url("get_object_attributes", parameters)
    assert b"<ObjectSize>6</ObjectSize>" in urllib.request.urlopen(url).read()


def check_empty_puts():
    """Sends uploads on one connection, each of which expects "100 Continue"."""
    for body in [b"", b"text", b"", b""]:
        response = bucket.Object("empty-puts").put(Body=body)
        assert response["ResponseMetadata"]["RetryAttempts"] == 0, response
    assert len(list(bucket.object_versions.filter(Prefix="empty-puts"))) == 4


def check_refused_puts():
    """Follows each refused upload, whose body is never sent, with a valid one on the same client."""
    client = bucket.meta.client
    for size in [100, 200_000]:
        try:
            client.put_object(Bucket="absent-bucket", Key="refused", Body=bytes(size))
            raise AssertionError("the upload to an absent bucket succeeded")
        except client.exceptions.NoSuchBucket:
            pass
        response = client.put_object(Bucket=bucket.name, Key="after-refusal", Body=b"valid")
        assert response["ResponseMetadata"]["RetryAttempts"] == 0, response


def check_unusual_requests():
    """Sends what a proxy tends to rewrite or refuse."""
    metadata = {f"field_{index}.x": "a" for index in range(80)}
    for key in ["a//b", "a/./b", "a/../b", "%2F?#", "ü" * 512]:
        bucket.Object(key).put(Body=key.encode(), Metadata=metadata)
        assert bucket.Object(key).get()["Body"].read() == key.encode()


globals()[sys.argv[2]](*sys.argv[3:])
