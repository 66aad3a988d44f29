"use strict";

const SEED_PAGE_SIZE = 10;
const RELOAD_INTERVAL_MILLISECONDS = 5000;
const STALE_AGE_MILLISECONDS = 5 * 60 * 1000;

/** Returns the shell-quoted directory of a page that was opened as a file, or an empty string. */
function getDirectoryPrefix() {
  if (location.protocol !== "file:") return "";
  let directory;
  try {
    directory = decodeURIComponent(location.pathname).replace(/[^/]*$/, "");
  } catch {
    return "";
  }
  return /^[\w/.-]+$/.test(directory) ? directory : `'${directory.replaceAll("'", "'\\''")}'`;
}

const directoryPrefix = getDirectoryPrefix();

/** Makes the commands work in any directory, and their buttons copy them. */
function setUpCommands() {
  if (directoryPrefix) {
    document.body.classList.add("has-absolute-paths");
    for (const path of document.querySelectorAll(".path")) path.prepend(directoryPrefix);
  }
  document.addEventListener("click", async ({ target: button }) => {
    if (!button.matches(".command button")) return;
    const code = button.previousElementSibling;
    getSelection().selectAllChildren(code);
    // The clipboard is unavailable on plain HTTP, where the selection is the fallback.
    const isCopied = await navigator.clipboard?.writeText(code.textContent).then(() => true, () => false);
    button.textContent = isCopied ? "Copied" : "Selected";
    setTimeout(() => (button.textContent = "Copy"), 1500);
  });
}

function filterCards(input) {
  const section = input.closest("section");
  const words = input.value.toLowerCase().split(/\s+/);
  const cards = [...section.querySelectorAll(".card")];
  for (const card of cards) {
    // Every diagram has the same legend, so diagrams are not searched.
    const parts = [...card.children].filter((child) => !child.matches(".sequence"));
    const text = parts.map((part) => part.textContent).join(" ").toLowerCase();
    card.hidden = !words.every((word) => text.includes(word));
  }
  section.querySelector(".no-match").hidden = cards.some((card) => !card.hidden);
}

/** Yields the seeds from `firstSeed` on that have the verdict `selectedCode`, or any if that is empty. */
function* listSeeds(form, firstSeed, selectedCode) {
  const numbers = form.dataset.runs.split(" ");
  let start = BigInt(form.dataset.firstSeed);
  for (let index = 0; index + 1 < numbers.length; index += 2) {
    const code = numbers[index];
    const end = start + BigInt(numbers[index + 1]);
    if (selectedCode === "" || selectedCode === code) {
      for (let seed = start > firstSeed ? start : firstSeed; seed < end; seed++) yield [seed, code];
    }
    start = end;
  }
}

function createElement(name, textContent, properties) {
  return Object.assign(document.createElement(name), { textContent }, properties);
}

function createSeedItem(seed, option) {
  const { class: className, target } = option.dataset;
  const item = document.createElement("li");
  item.append(
    createElement("a", seed, { href: `#seed-${seed}` }),
    createElement(target ? "a" : "span", option.textContent, { className, href: `#${target}` }),
  );
  if (className === "fail") {
    const path = `failures/${seed}.json`;
    item.append(createElement("a", path, { href: path, className: "muted" }));
  }
  return item;
}

function showSeeds(form) {
  const { seed: input, verdict: select, next: nextButton } = form.elements;
  const digits = input.value.replace(/[\s,]/g, "");
  const items = [];
  nextButton.value = "";
  if (/^\d*$/.test(digits)) {
    for (const [seed, code] of listSeeds(form, BigInt(digits), select.value)) {
      if (items.length === SEED_PAGE_SIZE) {
        nextButton.value = seed;
        break;
      }
      items.push(createSeedItem(seed, select.querySelector(`[value="${code}"]`)));
    }
  }
  nextButton.disabled = nextButton.value === "";
  if (items.length === 0) items.push(createElement("li", "No such seed is listed."));
  document.getElementById("seed-list").replaceChildren(...items);
}

function setUpSeeds(form) {
  form.addEventListener("submit", (event) => event.preventDefault());
  form.addEventListener("input", () => showSeeds(form));
  form.elements.next.addEventListener("click", () => {
    form.elements.seed.value = form.elements.next.value;
    showSeeds(form);
  });
  showSeeds(form);
}

/** Opens the element that `hash` names, and those around it. `#seed-5` shows that seed. */
function revealTarget(hash) {
  const form = document.getElementById("seed-filter");
  const seed = /^#seed-(\d+)$/.exec(hash)?.[1];
  if (form && seed) {
    form.elements.seed.value = seed;
    form.elements.verdict.value = "";
    showSeeds(form);
  }
  const target = document.getElementById(seed ? "seeds" : hash.slice(1));
  if (!target) return;
  target.hidden = false;
  for (let element = target; element; element = element.parentElement) {
    if (element.matches("details")) element.open = true;
  }
  target.scrollIntoView();
  target.querySelector(":scope > summary")?.focus({ preventScroll: true });
}

/** Reloads the page of a running campaign, unless the reader is typing or selecting. */
function setUpReloading(progress) {
  const age = Date.now() - Date.parse(progress.dataset.updateTime);
  document.getElementById("stale").hidden = age < STALE_AGE_MILLISECONDS;
  setInterval(() => {
    if (!getSelection().isCollapsed || document.querySelector(".filter")?.value) return;
    const openIds = [...document.querySelectorAll("details[id][open]")].map(({ id }) => id);
    const focusedId = document.activeElement.closest("details[id]")?.id;
    history.replaceState({ openIds, focusedId, scrollY }, "");
    location.reload();
  }, RELOAD_INTERVAL_MILLISECONDS);
}

/** Restores what the reader saw before the page reloaded itself. */
function restoreView({ openIds, focusedId, scrollY }) {
  for (const details of document.querySelectorAll("details[id]")) details.open = openIds.includes(details.id);
  document.getElementById(focusedId)?.querySelector("summary").focus({ preventScroll: true });
  scrollTo(0, scrollY);
  history.replaceState(null, "");
}

setUpCommands();
document.querySelectorAll("#seed-filter").forEach(setUpSeeds);
document.querySelectorAll("#progress").forEach(setUpReloading);
document.addEventListener("input", ({ target }) => target.matches(".filter") && filterCards(target));
document.addEventListener("click", ({ target }) => {
  // A link to the current fragment causes no `hashchange`.
  if (target.closest("a")?.getAttribute("href") === location.hash) revealTarget(location.hash);
});
addEventListener("hashchange", () => revealTarget(location.hash));
if (history.state) restoreView(history.state);
else revealTarget(location.hash);
