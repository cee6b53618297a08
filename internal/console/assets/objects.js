// The object browser: the buckets, the objects under a prefix, or the versions of one object.
import { formatRoute } from "./api.js";
import { createBadge, createElement, createNote, createTable, formatBytes, formatKey, getElement, patchChildren } from "./elements.js";
import { checkPrefixes, listBuckets, listLatestVersions, listObjects, listVersions, prepareDownload, undeleteObject } from "./s3.js";

// Undefined while the view is hidden. A reply for any earlier view is ignored.
// Its fields are route, session, entries, cursor, isLoading and outcome.
let view;
let nextOutcome; // explains the view that an action navigates to

const formatTime = (time) => time?.replace(/\.\d+Z$/, "Z") ?? "";
const getDirectory = (path) => path.slice(0, path.lastIndexOf("/") + 1);
const formatLocation = (parts) => formatRoute({ view: "objects", deleted: view.route.deleted, ...parts });
const createLink = (parts, kind, text) => createElement("a", { href: formatLocation(parts), class: kind }, formatKey(text));
const createAction = (action, index, text, kind = "link") => createElement("button", { class: kind, "data-action": action, "data-index": index }, text);
const defineColumns = (kindsByTitle) => Object.entries(kindsByTitle).map(([title, kind]) => ({ title, kind }));

// S3 refuses a listing above a key's prefixes, so the page offers those prefixes in its place.
function listOwnPrefixes({ prefixes }, prefix) {
  if (!prefixes?.length || prefixes.some((own) => prefix.startsWith(own))) return [];
  return prefixes.filter((own) => own.startsWith(prefix)).map((own) => ({ prefix: own }));
}

async function fetchPage({ route: { bucket, prefix = "", key, deleted }, session, cursor }) {
  if (!bucket) {
    return listBuckets(cursor).catch((error) => {
      if (error.status !== 403) throw error;
      return { entries: (session.buckets ?? []).map((name) => ({ bucket: name })), emptyNote: "This key may not list buckets. Type a bucket and a prefix above." };
    });
  }
  if (key) return listVersions(bucket, key, cursor);
  const ownPrefixes = listOwnPrefixes(session, prefix);
  if (ownPrefixes.length > 0) return checkPrefixes(bucket, ownPrefixes.map((entry) => entry.prefix)).then(() => ({ entries: ownPrefixes }));
  return (deleted ? listLatestVersions : listObjects)(bucket, prefix, cursor);
}

async function loadPage(loaded) {
  loaded.isLoading = true;
  renderView();
  try {
    const page = await fetchPage(loaded);
    Object.assign(loaded, page, { entries: [...(loaded.cursor ? loaded.entries : []), ...page.entries], cursor: page.cursor });
  } catch (error) {
    loaded.outcome = { tone: "bad", text: error.message };
  }
  loaded.isLoading = false;
  renderView();
}

function renderBreadcrumbs({ route: { bucket, prefix = "", key } }) {
  const links = [createLink({}, "", "Buckets")];
  if (bucket) links.push(createLink({ bucket }, "", bucket));
  let path = "";
  for (const segment of bucket ? (key ?? prefix).match(/[^/]*\/|[^/]+/g) ?? [] : []) {
    path += segment;
    links.push(createLink(path === key ? { bucket, key } : { bucket, prefix: path }, "", segment.replace(/(?<=.)\/$/s, "")));
  }
  links.at(-1).setAttribute("aria-current", "true");
  return links;
}

const renderBuckets = ({ entries }) => createTable("Buckets", {
  columns: defineColumns({ Bucket: "text", Created: "number" }),
  rows: entries.map(({ bucket, time }) => [createLink({ bucket }, "bucket", bucket), formatTime(time)]),
});

function renderObjects({ route: { bucket, prefix = "" }, entries }) {
  const getName = (path) => path.slice(getDirectory(prefix).length) || path;
  const createRow = (entry, index) => {
    if (entry.prefix) return [createLink({ bucket, prefix: entry.prefix }, "prefix", getName(entry.prefix)), "", "", "", ""];
    const link = createLink({ bucket, key: entry.key }, "object", getName(entry.key));
    if (entry.isMarker) return [link, "", formatTime(entry.time), createBadge("deleted"), createAction("undelete", index, "Undelete")];
    return [link, formatBytes(entry.size), formatTime(entry.time), entry.storageClass, createAction("download", index, "Download")];
  };
  return createTable("Objects", { columns: defineColumns({ Name: "text", Size: "number", Modified: "name", Class: "name", "": "number" }), rows: entries.map(createRow) });
}

function renderVersions({ entries, cursor }) {
  const canUndelete = entries[0].isMarker && (cursor || entries.some((entry) => !entry.isMarker));
  const createRow = (entry, index) => [
    createElement("code", {}, formatKey(entry.versionId)),
    entry.isMarker ? createBadge("delete marker") : createBadge(entry.isLatest ? "current" : "noncurrent"),
    entry.isMarker ? "" : formatBytes(entry.size), formatTime(entry.time), entry.storageClass,
    entry.isMarker ? "" : createAction("download", index, "Download"),
  ];
  const explanation = canUndelete ? "Undelete removes the delete markers above its newest version." : "No version with data remains.";
  return [
    entries[0].isMarker ? createElement("div", { class: "notice warning banner" },
      createElement("p", {}, `This object is deleted. ${explanation}`), canUndelete ? createAction("undelete", 0, "Undelete", "primary") : "") : "",
    createTable("Versions", { columns: defineColumns({ "Version ID": "name", State: "name", Size: "number", Modified: "name", Class: "name", "": "number" }), rows: entries.map(createRow) }),
  ];
}

function renderListing({ route, entries, cursor, isLoading, outcome, emptyNote }) {
  const footer = (content) => createElement("p", { class: "footer" }, content);
  const next = cursor ? footer(createElement("button", { "data-action": "more" }, isLoading ? "Loading…" : "Show more")) : "";
  if (entries.length > 0) return [(route.bucket ? (route.key ? renderVersions : renderObjects) : renderBuckets)(view), next].flat();
  if (cursor || outcome) return [next];
  const absence = route.bucket ? (route.key ? "This object has no version." : "No object starts with this prefix.") : "There is no bucket.";
  return [footer(createNote(isLoading ? "Loading…" : emptyNote ?? absence))];
}

function renderView() {
  getElement("objects").hidden = !view;
  getElement("listing").ariaBusy = Boolean(view?.isLoading);
  const renderOutcome = ({ outcome }) => (outcome ? createElement("p", { class: `notice ${outcome.tone}` }, formatKey(outcome.text)) : []);
  for (const [id, render] of Object.entries({ breadcrumbs: renderBreadcrumbs, outcome: renderOutcome, listing: renderListing })) {
    patchChildren(getElement(id), createElement("div", {}, view ? render(view) : []));
  }
}

export function showObjects(route, session) {
  view = { route, session, entries: [], outcome: nextOutcome };
  nextOutcome = undefined;
  getElement("path").value = route.bucket ? `${route.bucket}/${route.key ?? route.prefix ?? ""}` : "";
  getElement("show-deleted").checked = Boolean(route.deleted);
  getElement("deleted-option").hidden = !route.bucket || Boolean(route.key);
  loadPage(view);
}

export function hideObjects() {
  view = undefined;
  getElement("path").value = "";
  renderView();
}

const reloadEntries = (acted) => loadPage(Object.assign(acted, { entries: [], cursor: undefined }));

const ACTIONS = {
  more: loadPage,
  async download({ route }, entry) {
    createElement("a", { href: await prepareDownload(route.bucket, entry), download: "" }).click();
  },
  async undelete(acted, entry) {
    const { bucket } = acted.route, { key } = entry;
    const result = await undeleteObject(bucket, key, acted.entries.filter((shown) => shown.key === key));
    if (!result) {
      const text = `${key} has more delete markers than the page showed. Nothing was removed. Show all of them, and undelete it here.`;
      if (acted.route.key) return void (acted.outcome = { tone: "warning", text });
      if (acted !== view) return;
      nextOutcome = { tone: "warning", text };
      return navigateTo({ bucket, key });
    }
    const { markerCount, version } = result;
    acted.outcome = { tone: "good", text: `${key} is readable again. Removed ${markerCount} delete marker${markerCount === 1 ? "" : "s"}.` };
    if (acted.route.key) await reloadEntries(acted);
    else acted.entries[acted.entries.indexOf(entry)] = version; // The other rows keep their positions.
  },
};

// The second click of a double click would act on whatever the first has put under the pointer.
getElement("listing").addEventListener("click", async ({ target: { dataset }, detail: clickCount }) => {
  const acted = view;
  if (!dataset.action || acted.isLoading || clickCount > 1) return;
  Object.assign(acted, { outcome: undefined, isLoading: true });
  renderView();
  try {
    await ACTIONS[dataset.action](acted, acted.entries[dataset.index]);
  } catch (error) {
    acted.outcome = { tone: "bad", text: error.message };
    if (error.isStale) await reloadEntries(acted);
  }
  acted.isLoading = false;
  renderView();
});

// Shows the location again if the page is at it already.
function navigateTo(parts) {
  const previous = location.hash;
  location.hash = formatLocation(parts);
  if (location.hash === previous) showObjects(view.route, view.session);
}

getElement("path-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const [bucket, ...segments] = getElement("path").value.replace(/^\s*(s3:\/\/|\/)?/i, "").split("/");
  navigateTo({ bucket: bucket.trim(), prefix: segments.join("/") });
});
getElement("show-deleted").addEventListener("change", ({ target }) => navigateTo({ ...view.route, deleted: target.checked }));
