// An insertion follows the character that preceded it for its author. The log orders concurrent ones.
function computeRows(edits: any[]): Map<number, any> {
  const notes = new Map<number, any>();
  for (const edit of edits) {
    if (edit.kind === "create_note") notes.set(edit.note, { title: edit.title, characters: [] });
    else {
      const { characters } = notes.get(edit.note);
      const index = characters.findIndex(({ id }: any) => id === edit.origin) + 1;
      characters.splice(
        index,
        0,
        ...edit.text
          .split("")
          .map((value: string, offset: number) => ({ id: `${edit.id}.${offset}`, value })),
      );
    }
  }
  return notes;
}
