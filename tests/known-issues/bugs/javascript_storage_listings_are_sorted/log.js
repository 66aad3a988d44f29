// A client's log of its own operations, with one item of `localStorage` or one OPFS file for each.
// The defect: `loadLog` takes the order of the listing for the order of the names. The variant `control` sorts the
// names, and `reversed` gives the listing of OPFS the order that it has in Chromium.
const formatName = (index) => `operation-${String(index).padStart(6, "0")}`;

export async function appendOperation(variant, index, operation) {
  if (variant === "local_storage")
    return localStorage.setItem(formatName(index), JSON.stringify(operation));
  const root = await navigator.storage.getDirectory();
  const stream = await (
    await root.getFileHandle(formatName(index), { create: true })
  ).createWritable();
  await stream.write(JSON.stringify(operation));
  await stream.close();
}

export async function loadLog(variant) {
  if (variant === "local_storage")
    return Object.keys(localStorage).map((name) => JSON.parse(localStorage.getItem(name)));
  const root = await navigator.storage.getDirectory();
  const names = [];
  for await (const name of root.keys()) names.push(name);
  if (variant === "control") names.sort();
  if (variant === "reversed") names.sort().reverse();
  const readText = async (name) => (await (await root.getFileHandle(name)).getFile()).text();
  return (await Promise.all(names.map(readText))).filter(Boolean).map((text) => JSON.parse(text));
}
