/** Node's classes are functions, which libraries also call without `new`. */

export function allowCallWithoutNew<Class extends new (...parameters: never[]) => object>(
  Class: Class,
): Class {
  return new Proxy(Class, {
    apply: (target, _, parameters): object => Reflect.construct(target, parameters) as object,
  });
}
