"""With `--code-sharing`, the sign and the payload of a NaN that a node writes to binary data depend
on which code other nodes have run. A seed that fails only with the bits of separate contexts
passes, unless it is audited."""

from support.category import Category
from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import insert_line_after, prepend_text, write_file

CATEGORY = Category.WRONG_PASS

# V8 may store the canonical NaN into an array of doubles. Once an array from `createValues` has
# held a string, all later ones hold boxed numbers, which keep their bits.
PROBE = """function createValues() { return [0.5, 1.5]; }
function isNanCanonicalized() {
  const bytes = new DataView(new ArrayBuffer(8));
  let isCanonicalized = false;
  for (let index = 0; index < 3000; index++) {
    const values = createValues();
    bytes.setUint32(0, 0xfff80000);
    values[0] = bytes.getFloat64(0);
    bytes.setFloat64(0, values[0]);
    isCanonicalized ||= bytes.getUint32(0) === 0x7ff80000;
    if (index === 2999) values.push("text");
  }
  return isCanonicalized;
}
"""
CALLS = """if (node.id !== 1) isNanCanonicalized();
else setTimeout(() => { if (isNanCanonicalized()) throw new Error("canonical NaN"); }, 1000);
"""


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    prepend_text(TYPESCRIPT_SOURCE, PROBE)
    insert_line_after(TYPESCRIPT_SOURCE, "function startClient(", CALLS)
    write_file(
        "small.toml",
        'version = 1\nclient_count = 2\nedit_count = 10\nduration = "1m"\nswarm = false\n',
    )
    mode = "never" if is_control else "always"
    run_engine(1, f"--first-seed 1 --code-sharing {mode}", scenario="small.toml").expect_failure()
