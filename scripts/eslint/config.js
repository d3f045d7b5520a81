import js from "@eslint/js";
import globals from "globals";

export default [
  js.configs.recommended,
  { files: ["catalog/**"], languageOptions: { globals: globals.browser } },
  { ignores: ["catalog/**"], languageOptions: { globals: globals.node } },
];
