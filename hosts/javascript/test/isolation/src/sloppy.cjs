function getGlobal() {
  return this;
}

exports.store = function (object) {
  object.mark = 1;
};
exports.writeGlobal = function () {
  getGlobal().sloppyMark = 1;
};
exports.readGlobal = function () {
  return getGlobal().sloppyMark === 1 || globalThis.sloppyMark === 1;
};
