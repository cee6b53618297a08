// Runs one operation of the client test with aws-sdk-js: client.js v2|v3 BUCKET FUNCTION [ARGUMENT...].
// The functions are named like those of boto3_client.py.
const assert = require("node:assert/strict");
const crypto = require("node:crypto");
const fs = require("node:fs");
const path = require("node:path");
const { Readable } = require("node:stream");

const [version, bucket, functionName, ...functionArguments] = process.argv.slice(2);
const clients = require(`./sdk_${version}.js`)(bucket);
const [client] = clients;

async function listSizes(Prefix) {
  const { Contents = [], IsTruncated } = await client.call("listObjectsV2", { Prefix });
  assert(!IsTruncated);
  return new Map(Contents.map(({ Key, Size }) => [Key, Size]));
}

async function sendRequest(url, options, expectedStatus = 200) {
  const response = await fetch(url, options);
  assert.equal(response.status, expectedStatus, `${url}: ${await response.text()}`);
  return response;
}

async function requireBody(Key, expected) {
  assert(expected.equals(await client.download({ Key })), `${Key} has another body`);
}

async function checkPresignedPut({ presign }, Key) {
  const body = crypto.randomBytes(100_000);
  const attributes = { ContentType: "video/quicktime", CacheControl: "max-age=60", Metadata: { studio: "north 1" } };
  const url = await presign("putObject", { Key, ACL: "private", ...attributes });
  // v2 has these headers in its URL. v3 omits them, and the uploader sends them.
  const headers = version === "v2" ? {} : { "Content-Type": attributes.ContentType, "Cache-Control": attributes.CacheControl };
  await sendRequest(url, { method: "PUT", body, headers });
  await requireBody(Key, body);
  const { ContentType, CacheControl, Metadata } = await client.call("headObject", { Key });
  assert.deepEqual({ ContentType, CacheControl, Metadata }, attributes);

  const ChecksumSHA256 = crypto.hash("sha256", body, "base64");
  const pinnedURL = await presign("putObject", { Key, ChecksumSHA256 });
  await sendRequest(pinnedURL, { method: "PUT", body: Buffer.from("other") }, 400);
  await sendRequest(pinnedURL, { method: "PUT", body });

  await sendRequest(await presign("deleteObject", { Key }), { method: "DELETE" }, 204);
  await sendRequest(await presign("getObject", { Key }), {}, 404);
}

async function checkPresignedParts({ presign }, Key) {
  const bodies = [crypto.randomBytes(5 << 20), crypto.randomBytes(1000)];
  const { UploadId } = await client.call("createMultipartUpload", { Key });
  const Parts = await Promise.all(bodies.map(async (body, index) => {
    const PartNumber = index + 1;
    const response = await sendRequest(await presign("uploadPart", { Key, UploadId, PartNumber }), { method: "PUT", body });
    return { PartNumber, ETag: response.headers.get("ETag") };
  }));
  await client.call("completeMultipartUpload", { Key, UploadId, MultipartUpload: { Parts } });
  await requireBody(Key, Buffer.concat(bodies));
}

async function checkPresignedForm({ presignForm }, key) {
  const content = crypto.randomBytes(1000);
  const { url, fields } = await presignForm(key);
  const body = new FormData();
  Object.entries(fields).forEach(([name, value]) => body.append(name, value));
  body.append("file", new Blob([content]));
  await sendRequest(url, { method: "POST", body }, 204);
  await requireBody(key, content);
}

const functions = {
  async create_versioned_bucket() {
    await client.call("createBucket");
    await client.call("putBucketVersioning", { VersioningConfiguration: { Status: "Enabled" } });
  },

  // Uploads the files whose size differs, and deletes the objects that have no file.
  async upload_tree(directory, prefix) {
    const remoteSizes = await listSizes(prefix);
    for (const name of fs.readdirSync(directory, { recursive: true })) {
      const [Key, filePath] = [prefix + name, path.join(directory, name)];
      const status = fs.statSync(filePath);
      if (status.isFile() && remoteSizes.get(Key) !== status.size) {
        await client.upload({ Key, Body: fs.createReadStream(filePath) });
      }
      remoteSizes.delete(Key);
    }
    if (remoteSizes.size > 0) {
      await client.call("deleteObjects", { Delete: { Objects: [...remoteSizes.keys()].map((Key) => ({ Key })) } });
    }
  },

  async download_tree(prefix, directory) {
    for (const Key of (await listSizes(prefix)).keys()) {
      const filePath = path.join(directory, Key.slice(prefix.length));
      fs.mkdirSync(path.dirname(filePath), { recursive: true });
      fs.writeFileSync(filePath, await client.download({ Key }));
    }
  },

  async copy_object(sourceKey, Key) {
    await client.call("copyObject", { Key, CopySource: encodeURIComponent(`${bucket}/${sourceKey}`) });
  },

  async print_versions(Key) {
    for (const { VersionId } of (await client.call("listObjectVersions", { Prefix: Key })).Versions) {
      console.log(String(await client.download({ Key, VersionId })));
    }
  },

  async print_presigned_url(Key) {
    console.log(await client.presign("getObject", { Key }));
  },

  // Uploads as web applications do: through presigned URLs and forms, and from streams.
  async check_uploads() {
    const Key = "uploads/a b+c ü=&%41 (1)*'.mov";
    for (const presigner of clients) {
      await checkPresignedPut(presigner, Key);
      await checkPresignedParts(presigner, Key);
      await checkPresignedForm(presigner, Key);
    }
    for (const size of [0, 100_000, 11 << 20]) {
      const body = crypto.randomBytes(size);
      await client.upload({ Key, Body: Readable.from([body]), Metadata: { take: "1" }, Tagging: "state=final" });
      await requireBody(Key, body);
      assert.deepEqual((await client.call("getObjectTagging", { Key })).TagSet, [{ Key: "state", Value: "final" }]);
    }
    const body = crypto.randomBytes(100_000);
    const filePath = path.join(process.env.HOME, "stream");
    fs.writeFileSync(filePath, body);
    await client.call("putObject", { Key, Body: fs.createReadStream(filePath) });
    await requireBody(Key, body);
  },
};

functions[functionName](...functionArguments);
