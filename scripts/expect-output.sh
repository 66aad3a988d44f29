# shellcheck shell=bash
# For test scripts that set `syncsim` to the program's path.

# Usage: expect_output STATUS PATTERN ARGUMENT...
expect_output() {
  local status=0 output
  output=$("${syncsim:?}" "${@:3}") || status=$?
  if [[ $status -ne $1 ]] || ! grep -qE "$2" <<<"$output"; then
    printf 'syncsim %s exited with status %s, expected %s and /%s/:\n%s\n' "${*:3}" "$status" "$1" "$2" "$output" >&2
    return 1
  fi
}
