// Appended to the page of `history`. It uses the page as a reader would, and logs what it observed.
addEventListener("load", () => {
  const loadMilliseconds = performance.now();
  const findAll = (selector) => [...document.querySelectorAll(selector)];
  const problem = document.querySelector(location.hash);
  const chart = problem.querySelector(".rates").getBoundingClientRect();
  const bars = problem.querySelector(".rates path").getBoundingClientRect();
  const toPercent = (x) => Math.round(((x - chart.left) / chart.width) * 10) * 10;
  problem.querySelector(".command button").click();
  const observations = {
    open_ids: findAll(".card[open]").map(({ id }) => id),
    state: problem.querySelector(".badge").textContent,
    bar_percentages: [toPercent(bars.left), toPercent(bars.right)],
    command: getSelection().toString().trim().split(" '")[0],
    shows_markup_as_text: [".title b", "td.text"].every((it) => problem.querySelector(it).textContent.includes("</title></svg>")),
    has_broken_link: findAll("a").some((link) => !document.querySelector(link.getAttribute("href"))),
    accepted_ids: findAll("#campaigns .badge").map((badge) => badge.closest("tr").id),
    scrolls_sideways: document.documentElement.scrollWidth > document.documentElement.clientWidth,
  };
  const filter = document.querySelector(".filter");
  filter.value = "00000011";
  filter.dispatchEvent(new Event("input", { bubbles: true }));
  observations.filtered_ids = findAll(".card:not([hidden])").map(({ id }) => id);
  observations.is_injected = window.isInjected === true || document.images.length > 0;
  observations.resource_count = performance.getEntriesByType("resource").length;
  console.log(`observations:${encodeURIComponent(JSON.stringify([observations, loadMilliseconds]))};`);
});
