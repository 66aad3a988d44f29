/** The types of the simulated part of `react-native`, for a project that has not installed that package. */

export type AppStateStatus = "active" | "background";

export interface NativeEventSubscription {
  remove(): void;
}

export declare const AppState: {
  readonly currentState: AppStateStatus;
  readonly isAvailable: boolean;
  addEventListener(
    type: "change" | "blur" | "focus" | "memoryWarning",
    listener: (state: AppStateStatus) => void,
  ): NativeEventSubscription;
};

export declare const Platform: {
  readonly OS: "android" | "ios";
  readonly Version: number;
  select<Value>(choices: Partial<Record<string, Value>>): Value | undefined;
};

/** An adapter may assign a replacement of a native module, or `null` for its absence. */
export declare const NativeModules: Record<string, unknown>;
