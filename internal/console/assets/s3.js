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

// Resolves to the completed XMLHttpRequest, which parses XML without a Trusted Types policy.
function sendRequest({ method, url }, headers = {}) {
  return new Promise((resolve, reject) => {
    const request = new XMLHttpRequest();
    request.open(method, url);
    request.timeout = S3_TIMEOUT_MILLISECONDS;
    for (const [name, value] of Object.entries(headers)) request.setRequestHeader(name, value);
    request.onerror = request.ontimeout = () => reject(createNetworkError());
    request.onload = () => {
      const root = request.responseXML?.documentElement;
      if (request.status < 300) return resolve(request);
      const reason = root?.localName === "Error" ? `${readText(root, "Code")}: ${readText(root, "Message")}` : `HTTP status ${request.status}`;
      reject(Object.assign(new Error(reason), { status: request.status }));
    };
    request.send();
  });
}

const callS3 = async (operation, parameters) => (await sendRequest(await presignRequest(operation, parameters))).responseXML?.documentElement;

const parseEntry = (element) => ({
  key: readKey(element, "Key"), versionId: readText(element, "VersionId"), time: readText(element, "LastModified"),
  etag: readText(element, "ETag"), size: Number(readText(element, "Size")), storageClass: readText(element, "StorageClass"),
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

// Rejects unless the session may list one of prefixes in an existing bucket.
export const checkPrefixes = (bucket, prefixes) =>
  Promise.any(prefixes.map((prefix) => callS3("ListObjectsV2", { bucket, prefix, delimiter: "/", "max-keys": 1 })))
    .catch(({ errors }) => Promise.reject(errors[0]));

const createChangeError = (key, consequence) =>
  Object.assign(new Error(`${key} has changed since the page listed it. ${consequence} The list is now up to date.`), { isStale: true });

// Resolves to a URL that the browser saves as a file. It reads one byte first, because a failed download shows no reason.
// Both compare the ETag. That read also finds the version of an entry that was listed without its ID.
export async function prepareDownload(bucket, { key, versionId, etag }) {
  const request = await presignRequest("GetObject", { bucket, key, versionId, etag });
  const response = await sendRequest(request, { Range: "bytes=0-0", "If-Match": etag }).catch((error) => {
    if ([404, 412].includes(error.status)) throw createChangeError(key, "Nothing was downloaded.");
    if (error.status !== 416) throw error; // 416: it is empty
    return sendRequest(request, { "If-Match": etag });
  });
  const foundId = response.getResponseHeader("x-amz-version-id");
  if (versionId || !foundId) return request.url;
  // A policy may allow reading only the current version.
  return prepareDownload(bucket, { key, versionId: foundId, etag }).catch((error) => (error.status === 403 ? request.url : Promise.reject(error)));
}

const isSameVersion = (left, right) => ["versionId", "time", "etag", "isMarker"].every((name) => left[name] === right?.[name]);

// Resolves to the key's entries down to its newest version with data. It stops at the first page that has more than minCount.
async function listTopVersions(bucket, key, minCount) {
  const entries = [];
  for (let cursor; ;) {
    const page = await listVersions(bucket, key, cursor);
    entries.push(...page.entries);
    const versionIndex = entries.findIndex((entry) => !entry.isMarker);
    if (versionIndex >= 0) return entries.slice(0, versionIndex + 1);
    if (!(cursor = page.cursor) || entries.length > minCount) return entries;
  }
}

// Removes the delete markers above the key's newest version, if shown, the key's entries on the page, has all of them.
// It resolves to their count and that version, or to undefined if it has removed nothing because shown lacks a marker.
// The newest goes last, so that after a failure the object is still deleted at the same time.
export async function undeleteObject(bucket, key, shown) {
  const current = await listTopVersions(bucket, key, shown.length);
  if (current.length === 0 || !current.slice(0, shown.length).every((entry, index) => isSameVersion(entry, shown[index]))) {
    throw createChangeError(key, "Nothing was removed.");
  }
  const markers = current.filter((entry) => entry.isMarker), version = current.at(-1);
  if (markers.length > shown.length) return undefined;
  if (version.isMarker) throw new Error("The object has no version with data.");
  for (const { versionId } of markers.reverse()) await callS3("DeleteMarker", { bucket, key, versionId });
  const [latest] = (await listVersions(bucket, key)).entries;
  if (!isSameVersion(version, latest)) throw createChangeError(key, "Its listed delete markers were removed, but another client has written or deleted it.");
  return { markerCount: markers.length, version: latest };
}
