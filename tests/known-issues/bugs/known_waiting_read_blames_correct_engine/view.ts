// A frame lasts 2 s. Every 16th one shows the edits that have been received since.
const visibleLengths = new Map<number, number>();
const showReceivedEdits = () =>
  node.notebooks.forEach((notebook) =>
    visibleLengths.set(notebook, getLog(`log/${notebook}`).edits.length),
  );
const frameCallbacks: (() => void)[] = [];
let frameCount = 0;
showReceivedEdits();
setInterval(() => {
  if (++frameCount % 16 === 0) showReceivedEdits();
  for (const callback of frameCallbacks.splice(0)) callback();
}, 2000);
const waitForFrame = () => new Promise<void>((resolve) => frameCallbacks.push(resolve));

function getRows(notebook: number): Map<number, any> {
  const visible = getLog(`log/${notebook}`).edits.slice(0, visibleLengths.get(notebook));
  const ids = new Set(visible.map((edit) => edit.id));
  return computeRows([
    ...visible,
    ...getLog(`own/${notebook}`).edits.filter((edit) => !ids.has(edit.id)),
  ]);
}

function readNote(notebook: number, id: number) {
  const note = getRows(notebook).get(id);
  return (
    note && {
      title: note.title,
      tags: [],
      counter: 0,
      parent: null,
      body: note.characters.map(({ value }: any) => value).join(""),
    }
  );
}
