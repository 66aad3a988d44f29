// Appended to a running page. It scrolls to a problem and opens it, and logs the position of the open
// problem in the window then and after the last update.
if (window === top) {
  const logPosition = () => {
    const position = document.querySelector("#problems .card[open]").getBoundingClientRect().top;
    console.log(`observations:${position};`);
  };
  const card = document.getElementById("problem-0000001e");
  card.open = true;
  card.scrollIntoView({ block: "center", behavior: "instant" });
  logPosition();
  const timer = setInterval(() => {
    if (document.title.includes("RUNNING")) return;
    clearInterval(timer);
    logPosition();
  }, 100);
  // A page that never updates fails the test instead of hanging it.
  setTimeout(() => console.log("observations:null;"), 300_000);
}
