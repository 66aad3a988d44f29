// A text is a chain of characters, as in an RGA, and a recursive function counts them. Each edit types 100 characters.
import { defineEngine } from "syncsim";

function countCharacters(character) {
  let count = character.isDeleted ? 0 : 1;
  for (const child of character.children) count += countCharacters(child);
  return count;
}

export default defineEngine({
  name: "recursive-text",
  model: "custom",
  options: { variant: "trigger" },
  contract: { editKinds: ["type_text"], acknowledgementLevels: [], survivedFaults: [] },
  startBackend() {},
  startClient(node) {
    const root = { isDeleted: true, children: [] };
    let last = root;
    let length = 0;
    return {
      applyEdit() {
        for (let index = 0; index < 100; index++)
          last.children.push((last = { isDeleted: false, children: [] }));
        length = countCharacters(root);
        if (node.options.variant === "control" && length > 3000)
          throw new RangeError("the text is too long");
      },
      readState: () => length,
    };
  },
});
