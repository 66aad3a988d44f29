"""In an optimized wasm build, a handled error of `fs::read`, `File::open` or a similar call
passes instead of being `unsupported`."""

from support.category import Category
from support.commands import run_campaign
from support.engines import SMALL_SCENARIO
from support.files import insert_line_after, replace_text, write_file
from support.rust import build_engine, create_rust_template

CATEGORY = Category.WRONG_PASS
# Only this library is optimized, which keeps the build short.
LIBRARY_SOURCE = '#[inline(never)] pub fn exists() -> bool { std::fs::read("settings").is_ok() }'
PROFILE_SOURCE = "[profile.release.package.settings]\nopt-level = 3\n\n"


def test_behavior(is_control: bool) -> None:
    create_rust_template("std::hint::black_box(settings::exists());")
    write_file("engine/settings/Cargo.toml", 'package = { name = "settings", edition = "2024" }')
    write_file("engine/settings/src/lib.rs", LIBRARY_SOURCE)
    insert_line_after("engine/Cargo.toml", "[dependencies]", 'settings.path = "settings"\n')
    if not is_control:
        replace_text("engine/Cargo.toml", "[workspace]", PROFILE_SOURCE + "[workspace]")
    build_engine("wasm")
    result = run_campaign("--engine engine.build --seed-count 1 --scenario", SMALL_SCENARIO)
    result.expect_status(3, symptom="^PASS")
