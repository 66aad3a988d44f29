// Appended to a page. It uses the page as a reader would, and logs what it observed.
addEventListener("load", () => {
  const loadMilliseconds = performance.now();
  const findAll = (selector) => [...document.querySelectorAll(selector)];
  const countVisible = (selector) => findAll(selector).filter((node) => node.checkVisibility()).length;
  const getBrightness = (color) => Number(color.match(/\d+/)[0]);
  const type = (input, text) => {
    input.value = text;
    input.dispatchEvent(new Event("input", { bubbles: true }));
  };
  const style = getComputedStyle(document.body);
  const linkedElement = document.querySelector(location.hash);
  const observations = {
    width: innerWidth,
    is_dark: getBrightness(style.backgroundColor) < getBrightness(style.color),
    is_link_target_open: linkedElement.open && linkedElement.checkVisibility(),
    open_card_count: findAll(".card[open]").length,
  };

  const problem = document.querySelector("#problems .card");
  problem.querySelector("summary").click();
  problem.querySelector(".command button").click();
  observations.command = getSelection().toString().trim();
  observations.shows_markup_as_text = problem.querySelector(".title b").textContent.startsWith("</pre></title></svg>");
  const diagrams = [...problem.querySelectorAll(".diagram")].filter((node) => node.checkVisibility());
  const frame = diagrams[0].getBoundingClientRect();
  const isInFrame = (box) => box.left >= frame.left - 1 && box.right <= frame.right + 1;
  observations.shows_one_whole_diagram =
    diagrams.length === 1 &&
    frame.right <= innerWidth &&
    [...diagrams[0].querySelectorAll("text")].every((text) => isInFrame(text.getBoundingClientRect()));
  scrollBy(0, frame.top + 200);
  observations.keeps_lane_names = Math.abs(diagrams[0].previousElementSibling.getBoundingClientRect().top) < 1;
  observations.scrolls_sideways = document.documentElement.scrollWidth > document.documentElement.clientWidth;
  // Only native controls, which a keyboard operates, and all in the order of the tab key.
  observations.is_operable_by_keyboard =
    findAll("[onclick], [tabindex]").length === 0 &&
    findAll("summary, a, button, input, select").every((control) => control.tabIndex === 0);

  type(document.querySelector("#problems .filter"), "no such text");
  observations.filtered_problem_count = countVisible("#problems .card");
  const form = document.getElementById("seed-filter");
  if (form) {
    const listSeeds = () => findAll("#seed-list li").map((item) => [...item.children].slice(0, 2));
    type(form.elements.seed, "49,999");
    const [seed, verdict] = listSeeds()[0];
    observations.seed_lookup = [seed.textContent, verdict.hash];
    type(document.querySelector("#problems .filter"), "49999");
    observations.problems_of_seed = findAll("#problems .card:not([hidden])").map(({ id }) => id);
    type(form.elements.seed, "50000");
    observations.seed_outside_range = document.querySelector("#seed-list li").textContent;
    type(form.elements.seed, "");
    type(form.elements.verdict, form.querySelector("[data-class=pass]").value);
    observations.passing_seeds = listSeeds().map(([seed]) => seed.textContent);
  } else {
    observations.persisting_links = findAll("#problem-2 > p a").map((link) => link.getAttribute("href"));
    observations.shows_old_count = document.querySelector("#problem-2 .count").textContent.includes("before 343");
  }
  observations.is_injected = window.isInjected === true || document.images.length > 0;
  observations.resource_count = performance.getEntriesByType("resource").length;
  console.log(`observations:${encodeURIComponent(JSON.stringify([observations, loadMilliseconds]))};`);
});
