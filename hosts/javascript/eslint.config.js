import { defineConfig } from "eslint/config";
import typescript from "typescript-eslint";

// scripts/lint.d/typescript.sh applies this file to every TypeScript project of the repository.
export default defineConfig(
  { ignores: ["**/.syncsim", "**/generated-*.ts", "**/host/*messages.ts", "**/eslint.config.js"] },
  typescript.configs.strictTypeChecked,
  {
    languageOptions: { parserOptions: { projectService: true } },
    rules: {
      "@typescript-eslint/no-confusing-void-expression": "off",
      "@typescript-eslint/restrict-template-expressions": ["error", { allowNumber: true }],
    },
  },
);
