// The S3 requests of the object browser. The console presigns each, and the S3 API authorizes it.
import { callApi, createNetworkError, formatParameters } from "./api.js";

const PAGE_SIZE = 200;
// Covers the server's retries during a failover, and the first byte from a remote tier.
const S3_TIMEOUT_MILLISECONDS = 60_000;

const presignRequest = (operation, parameters) => callApi(`presign?${formatParameters({ operation, ...parameters })}`);
const listChildren = (element, ...names) => [...element.children].filter((child) => names.includes(child.localName));
const readText = (element, name) => listChildren(element, name)[0]?.textContent ?? "";
// Listings use encoding-type=url, because XML cannot hold every key.
const readKey = (element, name) => decodeURIComponent(readText(element, name));

// Resolves to the root element of the response, if it has one. XMLHttpRequest parses XML without a Trusted Types policy.
function sendRequest({ method, url }, headers = {}) {
  return new Promise((resolve, reject) => {
    const request = new XMLHttpRequest();
    request.open(method, url);
    request.timeout = S3_TIMEOUT_MILLISECONDS;
    for (const [name, value] of Object.entries(headers)) request.setRequestHeader(name, value);
    request.onerror = request.ontimeout = () => reject(createNetworkError());
    request.onload = () => {
      const root = request.responseXML?.documentElement;
      if (request.status < 300) return resolve(root);
      const reason = root?.localName === "Error" ? `${readText(root, "Code")}: ${readText(root, "Message")}` : `HTTP status ${request.status}`;
      reject(Object.assign(new Error(reason), { status: request.status }));
    };
    request.send();
  });
}

const callS3 = async (operation, parameters) => sendRequest(await presignRequest(operation, parameters));

const parseEntry = (element) => ({
  key: readKey(element, "Key"), versionId: readText(element, "VersionId"), time: readText(element, "LastModified"),
  size: Number(readText(element, "Size")), storageClass: readText(element, "StorageClass"),
  isMarker: element.localName === "DeleteMarker", isLatest: readText(element, "IsLatest") !== "false",
});

const parsePrefixes = (root) => listChildren(root, "CommonPrefixes").map((element) => ({ prefix: readKey(element, "Prefix") }));

function parseContinuation(root, name) {
  const token = readText(root, name);
  return token ? { "continuation-token": token } : undefined;
}

// Each of the listings resolves to one page: its entries, and the cursor of the next page, if there is one.

export async function listBuckets(cursor) {
  const root = await callS3("ListBuckets", { "max-buckets": PAGE_SIZE, ...cursor });
  const entries = [...root.getElementsByTagName("Bucket")].map((element) => ({ bucket: readText(element, "Name"), time: readText(element, "CreationDate") }));
  return { entries, cursor: parseContinuation(root, "ContinuationToken") };
}

export async function listObjects(bucket, prefix, cursor) {
  const root = await callS3("ListObjectsV2", { bucket, prefix, delimiter: "/", "max-keys": PAGE_SIZE, ...cursor });
  return { entries: [...parsePrefixes(root), ...listChildren(root, "Contents").map(parseEntry)], cursor: parseContinuation(root, "NextContinuationToken") };
}

// Like listObjects, but a deleted object appears as its marker. A cursor without a version ID skips its key's older versions.
export async function listLatestVersions(bucket, prefix, cursor) {
  const root = await callS3("ListObjectVersions", { bucket, prefix, delimiter: "/", "max-keys": PAGE_SIZE, ...cursor });
  const versions = listChildren(root, "Version", "DeleteMarker").map(parseEntry).filter((version) => version.isLatest);
  const nextKey = readKey(root, "NextKeyMarker");
  return { entries: [...parsePrefixes(root), ...versions], cursor: nextKey ? { "key-marker": nextKey } : undefined };
}

// Lists the versions of one key, the newest first. They precede those of every longer key.
export async function listVersions(bucket, key, cursor) {
  const root = await callS3("ListObjectVersions", { bucket, prefix: key, "max-keys": PAGE_SIZE, ...cursor });
  const entries = listChildren(root, "Version", "DeleteMarker").map(parseEntry).filter((version) => version.key === key);
  const hasMore = readKey(root, "NextKeyMarker") === key;
  return { entries, cursor: hasMore ? { "key-marker": key, "version-id-marker": readText(root, "NextVersionIdMarker") } : undefined };
}

// Resolves to a URL that the browser saves as a file. It reads one byte first, because a failed download shows no reason.
export async function prepareDownload(bucket, key, versionId) {
  const request = await presignRequest("GetObject", { bucket, key, versionId });
  await sendRequest(request, { Range: "bytes=0-0" }).catch((error) => error.status === 416 || Promise.reject(error)); // 416: it is empty
  return request.url;
}

// Removes the delete markers that are newer than the key's newest version, and resolves to their count.
// The newest goes last, so that after a failure the object is still deleted at the same time.
export async function undeleteObject(bucket, key) {
  const markers = [];
  for (let cursor; ;) {
    const page = await listVersions(bucket, key, cursor);
    const versionIndex = page.entries.findIndex((entry) => !entry.isMarker);
    markers.push(...(versionIndex < 0 ? page.entries : page.entries.slice(0, versionIndex)));
    if (versionIndex >= 0) break;
    if (!(cursor = page.cursor)) throw new Error("The object has no version with data.");
  }
  for (const { versionId } of markers.reverse()) await callS3("DeleteMarker", { bucket, key, versionId });
  return markers.length;
}
