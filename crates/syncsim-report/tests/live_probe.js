// Appended to the first version of a running page. It opens a problem, filters and copies, and then
// logs what it sees whenever the page has another number of problems or has ended.
if (window === top) {
  const listIds = (selector) => [...document.querySelectorAll(selector)].map(({ id }) => id);
  const filter = document.querySelector("#problems .filter");
  const card = document.getElementById("problem-00000001");
  card.open = true;
  filter.value = "00000001";
  filter.dispatchEvent(new Event("input", { bubbles: true }));
  card.querySelector(".command button").focus();
  card.querySelector(".command button").click();
  const selection = getSelection().toString();
  let previousVersion;
  const timer = setInterval(() => {
    const observations = {
      is_running: document.title.includes("RUNNING"),
      problem_count: listIds("#problems .card").length,
      open_ids: listIds("#problems .card[open]"),
      shown_ids: listIds("#problems .card:not([hidden])"),
      has_selection: selection !== "" && getSelection().toString() === selection,
      has_focus: card.contains(document.activeElement),
      is_reloaded: performance.getEntriesByType("navigation")[0].type === "reload",
    };
    const version = `${observations.is_running} ${observations.problem_count}`;
    if (version !== previousVersion) console.log(`observations:${encodeURIComponent(JSON.stringify(observations))};`);
    previousVersion = version;
  }, 100);
  // A page that never updates fails the test instead of hanging it.
  setTimeout(() => {
    clearInterval(timer);
    console.log("observations:null;");
  }, 300_000);
}
