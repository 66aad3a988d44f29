"""In a Yarn project, a changed `file:` specifier or yarn.lock keeps the outdated package."""

import json

from support.commands import run_syncsim
from support.engines import TYPESCRIPT_SOURCE, create_typescript_template
from support.files import prepend_text, write_file
from support.outcome import SetupError, check_symptom

PACKAGE = "@fixture/layout"


def builds_outdated_package(specifier: str, locked_version: str) -> bool:
    manifest = {"name": "engine", "type": "module", "dependencies": {PACKAGE: specifier}}
    write_file("engine/package.json", json.dumps(manifest))
    write_file("engine/yarn.lock", f'"{PACKAGE}@{specifier}":\n  version "{locked_version}"\n')
    result = run_syncsim("build engine --output", f"{locked_version}.build", expected=(0, 2))
    if result.status != 0 and not result.find_line("yarn install"):
        raise SetupError("the build was refused for another reason than its packages")
    return result.status == 0


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    prepend_text(TYPESCRIPT_SOURCE, f'import "{PACKAGE}";\n')
    # This is an installation of version 1.0.0 by Yarn 1.
    write_file("engine/node_modules/.yarn-integrity", "{}")
    manifest = {"name": PACKAGE, "version": "1.0.0"}
    write_file(f"engine/node_modules/{PACKAGE}/package.json", json.dumps(manifest))
    write_file(f"engine/node_modules/{PACKAGE}/index.js", "globalThis.layoutVersion = 1;")
    cases = {"^2.0.0": "2.0.0"} if is_control else {"file:layout-2.tgz": "2.0.0", "^1.0.0": "1.1.0"}
    specifiers = [key for key, version in cases.items() if builds_outdated_package(key, version)]
    check_symptom(f"version 1.0.0 is built for the specifiers {specifiers}", bool(specifiers))
