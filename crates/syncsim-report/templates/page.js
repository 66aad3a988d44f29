"use strict";

const SEED_PAGE_SIZE = 10;
const UPDATE_INTERVAL_MILLISECONDS = 5000;
/** The name of the hidden frame in which a running page loads its next version. */
const UPDATE_FRAME_NAME = "syncsim-update";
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

/** Returns the ID of the element that explains the verdict of the seed `word`, if that is one. */
function findSeedTarget(word) {
  const form = document.getElementById("seed-filter");
  if (!form || !/^\d+$/.test(word)) return undefined;
  const [seed, code] = listSeeds(form, BigInt(word), "").next().value ?? [];
  return seed === BigInt(word) ? form.elements.verdict.querySelector(`[value="${code}"]`).dataset.target : undefined;
}

function filterCards(input) {
  const section = input.closest("section");
  const words = input.value.toLowerCase().split(/\s+/);
  const seedTargets = words.map((word) => findSeedTarget(word.replaceAll(",", "")));
  const cards = [...section.querySelectorAll(".card")];
  for (const card of cards) {
    // Every diagram has the same legend, so diagrams are not searched.
    const parts = [...card.children].filter((child) => !child.matches(".sequence"));
    const text = parts.map((part) => part.textContent).join(" ").toLowerCase();
    card.hidden = !words.every((word, index) => text.includes(word) || seedTargets[index] === card.id);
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
  const firstSeed = BigInt(form.dataset.firstSeed);
  const lastSeed = firstSeed + BigInt(form.dataset.seedCount) - 1n;
  if (/^\d+$/.test(digits) && (BigInt(digits) < firstSeed || BigInt(digits) > lastSeed)) {
    items.unshift(createElement("li", `Seed ${digits} is outside the campaign's range, ${firstSeed} to ${lastSeed}.`));
  }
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
  const shown = openAncestors(target);
  shown.scrollIntoView();
  shown.querySelector(":scope > summary")?.focus({ preventScroll: true });
}

/** Returns `target`, or the card of which it is a former ID. */
function openAncestors(target) {
  const shown = target.matches(".former-id") ? target.closest(".card") : target;
  shown.hidden = false;
  for (let element = shown; element; element = element.parentElement) {
    if (element.matches("details")) element.open = true;
  }
  return shown;
}

/** Gives `node` the content of `next`. What is equal stays, and with it the selection and the focus. */
function updateNode(node, next) {
  if (node.nodeType !== Node.ELEMENT_NODE) {
    if (node.nodeValue !== next.nodeValue) node.nodeValue = next.nodeValue;
    return;
  }
  for (const name of new Set([...node.getAttributeNames(), ...next.getAttributeNames()])) {
    const value = next.getAttribute(name);
    // The reader decides what is open.
    if (name === "open" || node.getAttribute(name) === value) continue;
    if (value === null) node.removeAttribute(name);
    else node.setAttribute(name, value);
  }
  const getKey = (child) => `${child.nodeName} ${child.id ?? ""} ${child.classList?.[0] ?? ""}`;
  const unmatched = [...node.childNodes];
  const children = [...next.childNodes].map((nextChild) => {
    const index = unmatched.findIndex((child) => getKey(child) === getKey(nextChild));
    if (index < 0) return nextChild;
    const [child] = unmatched.splice(index, 1);
    updateNode(child, nextChild);
    return child;
  });
  for (const child of unmatched) child.remove();
  // Moving a node would end its selection and focus, so the others move around it.
  const isInUse = (child) => child.contains(document.activeElement) || child.contains(getSelection().anchorNode);
  children.forEach((child, index) => {
    if (child.parentNode === node && isInUse(child)) {
      while (node.childNodes[index] !== child) node.childNodes[index].remove();
    } else if (node.childNodes[index] !== child) {
      node.insertBefore(child, node.childNodes[index] ?? null);
    }
  });
}

function updatePage({ title, parts }) {
  const openIds = [...document.querySelectorAll(".card[open]")].map(({ id }) => id);
  const readCard = [...document.querySelectorAll(".card[open]:not([hidden])")].find(isInViewport);
  const [readId, readTop] = [readCard?.id, readCard?.getBoundingClientRect().top];
  document.title = title;
  for (const [selector, html] of parts) {
    const template = createElement("template", "", { innerHTML: html });
    updateNode(document.querySelector(selector), template.content.firstChild);
  }
  for (const id of openIds) {
    const target = document.getElementById(id);
    if (target) openAncestors(target);
  }
  document.querySelectorAll(".filter").forEach(filterCards);
  document.querySelectorAll("#seed-filter").forEach(setUpSeeds);
  // The final analysis reorders the problems and may give one another ID.
  const movedCard = document.getElementById(readId)?.closest(".card:not([hidden])");
  if (movedCard) scrollBy({ top: movedCard.getBoundingClientRect().top - readTop, behavior: "instant" });
}

function isInViewport(element) {
  const { top, bottom } = element.getBoundingClientRect();
  return bottom > 0 && top < innerHeight;
}

/** Keeps the page of a running campaign current. A file can read no file, but can load one in a frame. */
function setUpUpdates() {
  let frame;
  const showAge = () => {
    const progress = document.getElementById("progress");
    if (!progress) return;
    const age = Date.now() - Date.parse(progress.dataset.updateTime);
    document.getElementById("stale").hidden = age < STALE_AGE_MILLISECONDS;
  };
  const loadPage = () => {
    frame?.remove();
    showAge();
    if (!document.getElementById("progress")) return;
    const url = new URL(location.href);
    url.hash = "";
    url.searchParams.set("update", Date.now());
    frame = createElement("iframe", "", { name: UPDATE_FRAME_NAME, hidden: true, src: url });
    frame.addEventListener("load", () => setTimeout(loadPage, UPDATE_INTERVAL_MILLISECONDS), { once: true });
    document.body.append(frame);
  };
  addEventListener("message", ({ source, data }) => {
    if (!frame || source !== frame.contentWindow) return;
    updatePage(data);
    showAge();
  });
  showAge();
  setTimeout(loadPage, UPDATE_INTERVAL_MILLISECONDS);
}

function sendUpdate() {
  const parts = ["header", "main"].map((selector) => [selector, document.querySelector(selector).outerHTML]);
  // A file has no origin that could be named, but only another file can load it in a frame.
  parent.postMessage({ title: document.title, parts }, location.protocol === "file:" ? "*" : location.origin);
}

function setUpPage() {
  document.querySelectorAll("#seed-filter").forEach(setUpSeeds);
  document.querySelectorAll("#progress").forEach(setUpUpdates);
  document.addEventListener("input", ({ target }) => target.matches(".filter") && filterCards(target));
  document.addEventListener("click", ({ target }) => {
    // A link to the current fragment causes no `hashchange`.
    if (target.closest("a")?.getAttribute("href") === location.hash) revealTarget(location.hash);
  });
  addEventListener("hashchange", () => revealTarget(location.hash));
  revealTarget(location.hash);
}

setUpCommands();
if (window.name === UPDATE_FRAME_NAME) sendUpdate();
else setUpPage();
