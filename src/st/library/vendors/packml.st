TYPE E_PMLState : (
  ePMLState_Undefined := 0, ePMLState_Clearing := 1, ePMLState_Stopped := 2,
  ePMLState_Starting := 3, ePMLState_Idle := 4, ePMLState_Suspended := 5, ePMLState_Execute := 6,
  ePMLState_Stopping := 7, ePMLState_Aborting := 8, ePMLState_Aborted := 9,
  ePMLState_Holding := 10, ePMLState_Held := 11, ePMLState_Unholding := 12,
  ePMLState_Suspending := 13, ePMLState_Unsuspending := 14, ePMLState_Resetting := 15,
  ePMLState_Completing := 16, ePMLState_Complete := 17
); END_TYPE

TYPE E_PMLCommand : (
  ePMLCommand_Undefined := 0, ePMLCommand_Reset := 1, ePMLCommand_Start := 2,
  ePMLCommand_Stop := 3, ePMLCommand_Hold := 4, ePMLCommand_Unhold := 5, ePMLCommand_Suspend := 6,
  ePMLCommand_Unsuspend := 7, ePMLCommand_Abort := 8, ePMLCommand_Clear := 9
); END_TYPE

TYPE E_PMLProtectedUnitMode : (
  ePMLProtUnitMode_Invalid := 0, ePMLProtUnitMode_Production := 1,
  ePMLProtUnitMode_Maintenance := 2, ePMLProtUnitMode_Manual := 3,
  ePMLProtectedUnitMode_Invalid := 0, ePMLProtectedUnitMode_Production := 1,
  ePMLProtectedUnitMode_Maintenance := 2, ePMLProtectedUnitMode_Manual := 3
); END_TYPE

INTERFACE I_UnitStateWaiting
  METHOD M_Aborted END_METHOD METHOD M_Complete END_METHOD METHOD M_Held END_METHOD
  METHOD M_Idle END_METHOD METHOD M_Stopped END_METHOD METHOD M_Suspended END_METHOD
  METHOD M_Undefined END_METHOD
END_INTERFACE

INTERFACE I_UnitStateActing
  METHOD M_Aborting END_METHOD METHOD M_Clearing END_METHOD METHOD M_Completing END_METHOD
  METHOD M_Execute END_METHOD METHOD M_Holding END_METHOD METHOD M_Resetting END_METHOD
  METHOD M_Starting END_METHOD METHOD M_StateComplete END_METHOD METHOD M_Stopping END_METHOD
  METHOD M_Suspending END_METHOD METHOD M_Unholding END_METHOD METHOD M_Unsuspending END_METHOD
END_INTERFACE

INTERFACE I_UnitState
  METHOD M_Aborted END_METHOD METHOD M_Aborting END_METHOD METHOD M_Clearing END_METHOD
  METHOD M_Complete END_METHOD METHOD M_Completing END_METHOD METHOD M_Execute END_METHOD
  METHOD M_Held END_METHOD METHOD M_Holding END_METHOD METHOD M_Idle END_METHOD
  METHOD M_Resetting END_METHOD METHOD M_Starting END_METHOD METHOD M_StateComplete END_METHOD
  METHOD M_Stopped END_METHOD METHOD M_Stopping END_METHOD METHOD M_Suspended END_METHOD
  METHOD M_Suspending END_METHOD METHOD M_Undefined END_METHOD METHOD M_Unholding END_METHOD
  METHOD M_Unsuspending END_METHOD
END_INTERFACE

TYPE ST_PMLSubUnitInfo : STRUCT
  // Here and below, the names with no prefix are those of the library's earlier versions.
  bActive, Active : BOOL; eState : E_PMLState;
END_STRUCT END_TYPE

TYPE ST_PMLSubUnitInfoRef : STRUCT
  pArray : POINTER TO ST_PMLSubUnitInfo; nArraySize, nNoOfSubUnits, ArraySize, NoOfSubUnits : UDINT;
END_STRUCT END_TYPE

TYPE ST_PMLStateMachineOptions : STRUCT Unused : BOOL; END_STRUCT END_TYPE

TYPE PML__MODE : STRUCT
  // Each has a bit for each state, by its number.
  IsKnown : BOOL; Name : STRING; Lacks, ChangesIn : DWORD;
END_STRUCT END_TYPE

FUNCTION PML__MODES : PML__MODE
  // Gives a mode, after storing Given if that is known.
  VAR_INPUT Mode : DINT; Given : PML__MODE; END_VAR
  VAR_STAT
    All : ARRAY[1..31] OF PML__MODE := [
      (IsKnown := TRUE, Name := 'Production', ChangesIn := 16#0A14),
      (IsKnown := TRUE, Name := 'Maintenance', Lacks := 16#36020, ChangesIn := 16#0A14),
      (IsKnown := TRUE, Name := 'Manual', Lacks := 16#37C20, ChangesIn := 16#0214)];
  END_VAR
  IF Mode < 1 OR Mode > 31 THEN RETURN; END_IF;
  IF Given.IsKnown THEN All[Mode] := Given; END_IF;
  PML__MODES := All[Mode];
END_FUNCTION

FUNCTION PML__AFTER : E_PMLState
  // The state that follows one whose work is done. One that waits for a command stays.
  VAR_INPUT State : E_PMLState; END_VAR
  CASE State OF
    ePMLState_Clearing, ePMLState_Stopping: PML__AFTER := ePMLState_Stopped;
    ePMLState_Resetting: PML__AFTER := ePMLState_Idle;
    ePMLState_Starting, ePMLState_Unholding, ePMLState_Unsuspending:
      PML__AFTER := ePMLState_Execute;
    ePMLState_Execute: PML__AFTER := ePMLState_Completing;
    ePMLState_Completing: PML__AFTER := ePMLState_Complete;
    ePMLState_Holding: PML__AFTER := ePMLState_Held;
    ePMLState_Suspending: PML__AFTER := ePMLState_Suspended;
    ePMLState_Aborting: PML__AFTER := ePMLState_Aborted;
    ELSE PML__AFTER := State;
  END_CASE;
END_FUNCTION

FUNCTION PML__COMMANDED : E_PMLState
  VAR_INPUT State : E_PMLState; Command : E_PMLCommand; HasIdle : BOOL; END_VAR
  VAR Allowed : DWORD; Goal : E_PMLState; END_VAR
  CASE Command OF
    ePMLCommand_Reset: Allowed := 16#20004; Goal := ePMLState_Resetting;
    ePMLCommand_Start: Allowed := SEL(HasIdle, 16#20004, 16#0010); Goal := ePMLState_Starting;
    ePMLCommand_Stop: Allowed := 16#3FC79; Goal := ePMLState_Stopping;
    ePMLCommand_Hold: Allowed := 16#0040; Goal := ePMLState_Holding;
    ePMLCommand_Unhold: Allowed := 16#0800; Goal := ePMLState_Unholding;
    ePMLCommand_Suspend: Allowed := 16#0040; Goal := ePMLState_Suspending;
    ePMLCommand_Unsuspend: Allowed := 16#0020; Goal := ePMLState_Unsuspending;
    ePMLCommand_Abort: Allowed := 16#3FCFF; Goal := ePMLState_Aborting;
    ePMLCommand_Clear: Allowed := 16#0200; Goal := ePMLState_Clearing;
  END_CASE;
  PML__COMMANDED := SEL((SHR(Allowed, TO_INT(State)) AND 1) <> 0, State, Goal);
END_FUNCTION

FUNCTION_BLOCK PML_StateMachine
  // Its modes are those of E_PMLProtectedUnitMode, and those that have been configured.
  VAR_INPUT
    eMode : DINT; eCommand : E_PMLCommand; stSubUnitInfoRef : ST_PMLSubUnitInfoRef;
    stOptions : ST_PMLStateMachineOptions;
  END_VAR
  VAR_OUTPUT eState : E_PMLState; sState : STRING; bError : BOOL; nErrorId : UDINT; END_VAR
  VAR LastCommand : E_PMLCommand; IsDone : BOOL; END_VAR
  VAR_TEMP Mode : PML__MODE; Goal : E_PMLState; Count, I : UDINT; Sub : ST_PMLSubUnitInfo; END_VAR
  METHOD M_StateComplete
    IsDone := TRUE;
  END_METHOD
  Mode := PML__MODES(Mode := eMode);
  Count := MAX(stSubUnitInfoRef.nNoOfSubUnits, stSubUnitInfoRef.NoOfSubUnits);
  bError := NOT Mode.IsKnown OR (Count > 0 AND (stSubUnitInfoRef.pArray = NULL OR
      Count > MAX(stSubUnitInfoRef.nArraySize, stSubUnitInfoRef.ArraySize) / SIZEOF(Sub)));
  nErrorId := TO_UDINT(bError);
  Goal := eState;
  IF eCommand = ePMLCommand_Abort OR eCommand = ePMLCommand_Stop OR
     (eCommand <> LastCommand AND NOT bError) THEN
    Goal := PML__COMMANDED(eState, eCommand, NOT Mode.Lacks.4);
  END_IF;
  LastCommand := eCommand;
  IF Goal = eState AND IsDone AND NOT bError THEN
    Goal := PML__AFTER(eState);
    WHILE I < Count AND eState <> ePMLState_Execute DO
      Sub := stSubUnitInfoRef.pArray[I];
      IF (Sub.bActive OR Sub.Active) AND Sub.eState <> PML__AFTER(eState) THEN Goal := eState; END_IF;
      I := I + 1;
    END_WHILE;
  END_IF;
  IsDone := FALSE;
  IF (SHR(Mode.Lacks, TO_INT(Goal)) AND 1) <> 0 THEN Goal := PML__AFTER(Goal); END_IF;
  IF (SHR(Mode.Lacks, TO_INT(Goal)) AND 1) = 0 THEN eState := Goal; END_IF;
  sState := MUX(TO_INT(eState),
    'Undefined', 'Clearing', 'Stopped', 'Starting', 'Idle', 'Suspended', 'Execute', 'Stopping',
    'Aborting', 'Aborted', 'Holding', 'Held', 'Unholding', 'Suspending', 'Unsuspending',
    'Resetting', 'Completing', 'Complete');
END_FUNCTION_BLOCK

FUNCTION_BLOCK PML_UnitModeConfig
  VAR_INPUT
    eMode : DINT; sName : STRING;
    bDisableClearing, bDisableStarting, bDisableSuspended, bDisableStopping, bDisableAborting,
    bDisableHolding, bDisableHeld, bDisableUnholding, bDisableSuspending, bDisableUnsuspending,
    bDisableResetting, bDisableIdle, bDisableCompleting, bDisableComplete,
    bEnableUnitModeChangeStopped, bEnableUnitModeChangeIdle, bEnableUnitModeChangeSuspended,
    bEnableUnitModeChangeExecute, bEnableUnitModeChangeAborted, bEnableUnitModeChangeHeld,
    bEnableUnitModeChangeComplete : BOOL;
  END_VAR
  VAR_OUTPUT bError : BOOL; nErrorID : UDINT; END_VAR
  VAR_TEMP M : PML__MODE; END_VAR
  bError := eMode < 4 OR eMode > 31;
  nErrorID := TO_UDINT(bError);
  M.IsKnown := NOT bError;
  M.Name := sName;
  M.Lacks.1 := bDisableClearing; M.Lacks.3 := bDisableStarting; M.Lacks.4 := bDisableIdle;
  M.Lacks.5 := bDisableSuspended; M.Lacks.7 := bDisableStopping; M.Lacks.8 := bDisableAborting;
  M.Lacks.10 := bDisableHolding OR bDisableHeld; M.Lacks.11 := bDisableHeld;
  M.Lacks.12 := bDisableUnholding OR bDisableHeld;
  M.Lacks.13 := bDisableSuspending OR bDisableSuspended;
  M.Lacks.14 := bDisableUnsuspending OR bDisableSuspended;
  M.Lacks.15 := bDisableResetting OR bDisableIdle;
  M.Lacks.16 := bDisableCompleting OR bDisableComplete; M.Lacks.17 := bDisableComplete;
  M.ChangesIn.2 := bEnableUnitModeChangeStopped; M.ChangesIn.4 := bEnableUnitModeChangeIdle;
  M.ChangesIn.5 := bEnableUnitModeChangeSuspended; M.ChangesIn.6 := bEnableUnitModeChangeExecute;
  M.ChangesIn.9 := bEnableUnitModeChangeAborted; M.ChangesIn.11 := bEnableUnitModeChangeHeld;
  M.ChangesIn.17 := bEnableUnitModeChangeComplete;
  PML__MODES(eMode, M);
END_FUNCTION_BLOCK

FUNCTION_BLOCK PML_UnitModeManager
  VAR_INPUT bExecute : BOOL; eModeCommand : DINT; ePMLState : E_PMLState; END_VAR
  VAR_OUTPUT eModeStatus : DINT; sModeStatus : STRING; bDone, bError : BOOL; nErrorID : UDINT; END_VAR
  VAR WasExecuted : BOOL; END_VAR
  VAR_TEMP Old, New : PML__MODE; END_VAR
  IF bExecute AND NOT WasExecuted THEN
    Old := PML__MODES(Mode := eModeStatus);
    New := PML__MODES(Mode := eModeCommand);
    IF NOT Old.IsKnown THEN Old := New; END_IF;
    bDone := New.IsKnown AND (ePMLState = ePMLState_Undefined OR eModeCommand = eModeStatus OR
        (SHR(Old.ChangesIn AND New.ChangesIn, TO_INT(ePMLState)) AND 1) <> 0);
    bError := NOT bDone;
    IF bDone THEN eModeStatus := eModeCommand; sModeStatus := New.Name; END_IF;
  END_IF;
  WasExecuted := bExecute;
  bDone := bDone AND bExecute;
  bError := bError AND bExecute;
  nErrorID := TO_UDINT(bError);
END_FUNCTION_BLOCK

TYPE ST_Descriptor : STRUCT Id : DINT; Name : STRING; Unit : STRING[5]; Value : REAL; END_STRUCT END_TYPE

TYPE ST_Count : STRUCT
  Id : DINT; Name : STRING; Unit : STRING[5]; Count, AccCount : DINT;
END_STRUCT END_TYPE

TYPE ST_Alarm : STRUCT
  Trigger : BOOL; Id, Value : DINT; Message : STRING; Category : DINT;
  DateTime, AckDateTime : ARRAY[0..6] OF DINT;
END_STRUCT END_TYPE

TYPE ST_Equipment : STRUCT Blocked, Starved : BOOL; END_STRUCT END_TYPE

TYPE ST_Ingredient : STRUCT
  IngredientId : DINT; Parameter : ARRAY[1..10] OF ST_Descriptor;
END_STRUCT END_TYPE

TYPE ST_Interface : STRUCT
  Number, ControlCmdNumber, CmdValue : DINT; Parameter : ARRAY[1..5] OF ST_Descriptor;
END_STRUCT END_TYPE

TYPE ST_Product : STRUCT
  ProductId : DINT; ProcessVariables : ARRAY[1..10] OF ST_Descriptor;
  Ingredients : ARRAY[1..10] OF ST_Ingredient;
END_STRUCT END_TYPE

TYPE ST_PMLc : STRUCT
  UnitMode : DINT; UnitModeChangeRequest : BOOL; MachSpeed : REAL;
  MaterialInterlock, CntrlCmd : DINT; CmdChangeRequest : BOOL;
  RemoteInterface : ARRAY[1..2] OF ST_Interface; Parameter : ARRAY[1..10] OF ST_Descriptor;
  Product : ARRAY[1..5] OF ST_Product;
END_STRUCT END_TYPE

TYPE ST_PMLs : STRUCT
  UnitModeCurrent, UnitModeRequested : DINT; UnitModeChangeInProcess : BOOL;
  StateCurrent, StateRequested : DINT; StateChangeInProcess : BOOL;
  MachineSpeed, CurMachineSpeed : REAL; MaterialInterlock : DINT; EquipmentInterlock : ST_Equipment;
  RemoteInterface : ARRAY[1..2] OF ST_Interface; Parameter : ARRAY[1..10] OF ST_Descriptor;
  Product : ARRAY[1..5] OF ST_Product;
END_STRUCT END_TYPE

TYPE ST_PMLa : STRUCT
  Parameter : ARRAY[1..10] OF ST_Descriptor;
  Alarm : ARRAY[1..10] OF ST_Alarm; AlarmExtent : DINT := 10;
  AlarmHistory : ARRAY[1..10] OF ST_Alarm; AlarmHistoryExtent : DINT := 10;
  StopReason : ARRAY[1..10] OF ST_Alarm; StopReasonExtent : DINT := 10;
  Warning : ARRAY[1..10] OF ST_Alarm; WarningExtent : DINT := 10;
  ModeCurrentTime, ModeCummulativeTime : ARRAY[1..31] OF DINT;
  StateCurrentTime, StateCummulativeTime : ARRAY[1..31, 0..17] OF DINT;
  ProdConsumedCount, ProdProcessedCount, ProdDefectiveCount : ARRAY[1..10] OF ST_Count;
  AccTimeSinceReset : DINT; MachDesignSpeed : REAL; StatesDisabled : DINT;
  PlcDateTime : ARRAY[0..6] OF DINT;
END_STRUCT END_TYPE

TYPE ST_PackMLv30Ext : STRUCT Command : ST_PMLc; Status : ST_PMLs; Admin : ST_PMLa; END_STRUCT END_TYPE
